DROP FUNCTION IF EXISTS cleave.borrower_of;
