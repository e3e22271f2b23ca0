DROP FUNCTION IF EXISTS cleave.depart(int);
