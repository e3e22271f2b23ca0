DROP VIEW IF EXISTS cleave.sequence_functions;
DROP FUNCTION IF EXISTS cleave.release_setval, cleave.release_recalls, cleave.shares_client;
