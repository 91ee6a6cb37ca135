/** Works out what a pool can safely sell on a day to come, from what it could hold on days like it. */
package tidewell.desk.offer;
