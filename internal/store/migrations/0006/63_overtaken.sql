CREATE SEQUENCE cleave.schema_clock;
