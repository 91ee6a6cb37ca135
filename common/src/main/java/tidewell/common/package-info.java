/** What most modules need: it reads the tables, YAML files and command lines that people write, and keeps files safe on disk. */
package tidewell.common;
