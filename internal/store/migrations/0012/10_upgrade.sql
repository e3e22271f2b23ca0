CREATE TABLE cleave.upgrade (format int NOT NULL, admitted boolean NOT NULL DEFAULT false);
CREATE SEQUENCE cleave.last_older_renewal;
