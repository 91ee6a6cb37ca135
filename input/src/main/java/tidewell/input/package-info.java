/** Reads the tables, YAML files and command lines that people write. */
package tidewell.input;
