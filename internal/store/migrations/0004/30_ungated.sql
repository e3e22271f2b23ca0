DROP FUNCTION IF EXISTS cleave.await_ungated;
