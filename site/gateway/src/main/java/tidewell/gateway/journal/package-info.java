/** What a gateway keeps through a crash. */
package tidewell.gateway.journal;
