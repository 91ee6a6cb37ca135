/** Seeded simulation of whole pools in virtual time, with a checker for each promise. */
package tidewell.verification;
