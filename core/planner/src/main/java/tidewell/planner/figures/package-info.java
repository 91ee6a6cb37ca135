/** Works out what people are shown of a pool: what it can offer, what it delivers, and which units are in trouble. */
package tidewell.planner.figures;
