CREATE SEQUENCE cleave.finishes;
