"""An independent client and checker for Tidewell, written from its docs alone."""
