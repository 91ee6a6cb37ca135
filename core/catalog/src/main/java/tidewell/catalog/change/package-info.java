/** The catalog's next version while it is worked out, and the account of what it changes. */
package tidewell.catalog.change;
