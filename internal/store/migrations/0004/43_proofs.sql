-- Earlier versions could copy a table under the wrong settings or encoding, so each copy is compared again.
INSERT INTO cleave.doubts (relation) SELECT relation FROM cleave.captured;
