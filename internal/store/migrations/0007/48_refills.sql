DROP FUNCTION IF EXISTS cleave.begin_refill, cleave.end_refill;
