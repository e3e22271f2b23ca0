CREATE SEQUENCE cleave.last_setval;
