DROP FUNCTION IF EXISTS cleave.capture_statement, cleave.capture_table;
