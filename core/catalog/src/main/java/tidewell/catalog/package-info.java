/** Which nodes, pools and units exist, and where each pool lives. */
package tidewell.catalog;
