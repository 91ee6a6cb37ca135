/** Seeded runs of random faults on nodes, and how quickly the pools recover from each. */
package tidewell.drill.campaign;
