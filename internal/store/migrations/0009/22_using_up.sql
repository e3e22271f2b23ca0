CREATE SEQUENCE cleave.last_using_up;
