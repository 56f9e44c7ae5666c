# Where the time goes at full size

## The questions

One machine holds six plants of two cores, for a minute, with its archives in local folders. So it cannot answer these:

1. On the reference shift, what do 40 small machines spend their time on, and which of them end the slowest shifts and holds?
2. Does the working day collapse at full size as it does with six plants, and what gives way first: the cores, the disk, the links or the S3 servers?

Each plant reads every era back from both archives and passes every photo on, so both costs depend on the number of plants. The smallest fleet that answers the
questions is therefore the reference one: 40 machines of two cores, 18 of four for the tablets, and on the working day two for the S3 servers.
