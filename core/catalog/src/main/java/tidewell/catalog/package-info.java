/**
 * Which nodes, pools and units exist, and where each pool lives. {@code Catalog} wires the packages below together,
 * and is what a node calls.
 */
package tidewell.catalog;
