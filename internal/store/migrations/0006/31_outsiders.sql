CREATE SEQUENCE cleave.inserts;
