/** What only the catalog's leader does: it takes requests up, and brings about what the catalog says is wanted. */
package tidewell.catalog.lead;
