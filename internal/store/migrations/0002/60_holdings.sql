DROP FUNCTION IF EXISTS cleave.holdings(oid);
