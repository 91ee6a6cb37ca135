/** Carries requests to the catalog's leader, and keeps this node's copy of the directory current. */
package tidewell.catalog.sync;
