/**
 * What a log's leader does in its term: it takes targets or shares, and puts revisions and routine entries into the
 * log.
 */
package tidewell.dispatch.lead;
