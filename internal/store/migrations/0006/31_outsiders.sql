CREATE SEQUENCE cleave.last_insert;
