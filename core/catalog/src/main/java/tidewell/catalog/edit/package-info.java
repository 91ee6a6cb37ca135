/** Checks each kind of request, and works out what it changes. */
package tidewell.catalog.edit;
