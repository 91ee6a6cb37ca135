/** Decides which nodes hold each log, and takes moves and splits through their stages. */
package tidewell.catalog.placement;
